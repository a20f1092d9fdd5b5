-- A freight network. Stock moves between bins and is never created, so the invariant views are always empty.
CREATE TABLE verify_depots (depot_id integer PRIMARY KEY, region text NOT NULL, tariff numeric(10,4) NOT NULL,
    dock_count integer NOT NULL);
CREATE TABLE verify_bins (bin_id bigint PRIMARY KEY, depot_id integer NOT NULL, product text,
    quantity bigint NOT NULL, worth numeric(30,2) NOT NULL, priority integer NOT NULL);
CREATE TABLE verify_shipments (carrier text, shipment_id bigint, bin_id bigint NOT NULL, weight numeric(12,3),
    due_at timestamp NOT NULL, is_express boolean NOT NULL, note text, PRIMARY KEY (carrier, shipment_id));
CREATE TABLE verify_scans (batch_id integer NOT NULL, bin_id bigint NOT NULL, quantity integer NOT NULL,
    scanned_at timestamptz NOT NULL);

CREATE MATERIALIZED VIEW verify_depot_stock AS
    SELECT depot_id, sum(quantity) AS quantity, sum(worth) AS worth, count(*) AS bin_count
    FROM verify_bins GROUP BY depot_id;
CREATE MATERIALIZED VIEW verify_invariant_stock AS
    SELECT sum(quantity) AS quantity, sum(worth) AS worth FROM verify_bins
    HAVING sum(quantity) <> 0 OR sum(worth) <> 0;
CREATE MATERIALIZED VIEW verify_invariant_depots AS
    SELECT sum(quantity) AS quantity FROM verify_depot_stock HAVING sum(quantity) <> 0;
CREATE MATERIALIZED VIEW verify_invariant_scans AS
    SELECT batch_id, sum(quantity) AS quantity FROM verify_scans GROUP BY batch_id HAVING sum(quantity) <> 0;
CREATE MATERIALIZED VIEW verify_region_charge AS
    SELECT d.region, b.product, sum(b.worth * d.tariff) AS charge, avg(b.priority) AS mean_priority
    FROM verify_bins b JOIN verify_depots d ON d.depot_id = b.depot_id GROUP BY d.region, b.product;
CREATE MATERIALIZED VIEW verify_north_charge AS
    SELECT b.product, sum(b.worth * d.tariff) AS charge
    FROM verify_bins b JOIN verify_depots d ON d.depot_id = b.depot_id WHERE d.region = 'north' GROUP BY b.product;
CREATE MATERIALIZED VIEW verify_south_charge AS
    SELECT b.product, sum(b.worth * d.tariff) AS charge
    FROM verify_bins b JOIN verify_depots d ON d.depot_id = b.depot_id WHERE d.region = 'south' GROUP BY b.product;
CREATE MATERIALIZED VIEW verify_fullest_bins AS
    SELECT bin_id, quantity FROM verify_bins ORDER BY quantity DESC, bin_id LIMIT 20;
CREATE MATERIALIZED VIEW verify_product_range AS
    SELECT product, min(quantity) AS low, max(quantity) AS high, count(DISTINCT depot_id) AS depot_count
    FROM verify_bins GROUP BY product;
CREATE MATERIALIZED VIEW verify_depot_rank AS
    SELECT s.depot_id, d.region, rank() OVER (PARTITION BY d.region ORDER BY s.worth DESC) AS worth_rank
    FROM verify_depot_stock s JOIN verify_depots d ON d.depot_id = s.depot_id;
CREATE MATERIALIZED VIEW verify_depot_coverage AS
    SELECT coalesce(d.depot_id, s.depot_id) AS depot_id, d.region, s.bin_count
    FROM verify_depots d FULL JOIN verify_depot_stock s ON s.depot_id = d.depot_id;
CREATE MATERIALIZED VIEW verify_carrier_load AS
    SELECT h.carrier, d.region, sum(h.weight) AS weight, count(*) FILTER (WHERE h.is_express) AS express_count,
        max(h.note) AS last_note
    FROM verify_shipments h LEFT JOIN verify_bins b ON b.bin_id = h.bin_id
        LEFT JOIN verify_depots d ON d.depot_id = b.depot_id
    GROUP BY h.carrier, d.region;
CREATE MATERIALIZED VIEW verify_idle_bins AS
    SELECT b.depot_id, count(*) AS bin_count FROM verify_bins b
    WHERE NOT EXISTS (SELECT 1 FROM verify_shipments h WHERE h.bin_id = b.bin_id) GROUP BY b.depot_id;
CREATE MATERIALIZED VIEW verify_heavy_shipments AS
    SELECT carrier, shipment_id, weight, due_at, is_express, note FROM verify_shipments WHERE weight > 980;
CREATE MATERIALIZED VIEW verify_overdue_shipments AS
    SELECT carrier, count(*) AS shipment_count FROM verify_shipments WHERE due_at < now() GROUP BY carrier;
CREATE MATERIALIZED VIEW verify_recent_scans AS
    SELECT b.depot_id, count(*) AS scan_count, max(c.scanned_at) AS last_scan
    FROM verify_scans c JOIN verify_bins b ON b.bin_id = c.bin_id
    WHERE c.scanned_at + interval '5 seconds' > now() GROUP BY b.depot_id;
CREATE MATERIALIZED VIEW verify_urgent_products AS
    SELECT product FROM verify_bins WHERE priority > 6 AND depot_id < 2
    EXCEPT SELECT product FROM verify_bins WHERE priority = 0 AND depot_id = 2;
-- In error while depot 0 has no docks.
CREATE MATERIALIZED VIEW verify_dock_load AS
    SELECT d.depot_id, s.bin_count / d.dock_count AS bins_per_dock
    FROM verify_depots d JOIN verify_depot_stock s ON s.depot_id = d.depot_id;
