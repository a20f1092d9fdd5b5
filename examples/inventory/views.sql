CREATE MATERIALIZED VIEW invariant_stock_mismatch AS
  SELECT warehouse, s.missing, r.reserved
  FROM (SELECT warehouse, sum(received - available) AS missing FROM stock GROUP BY warehouse) s
  FULL JOIN (SELECT warehouse, sum(quantity) AS reserved FROM reservations GROUP BY warehouse) r USING (warehouse)
  WHERE coalesce(s.missing, 0) <> coalesce(r.reserved, 0);
CREATE MATERIALIZED VIEW product_availability AS
  SELECT sku, sum(available) AS available FROM stock GROUP BY sku;
CREATE MATERIALIZED VIEW oversold_products AS
  SELECT p.sku, p.category, a.available FROM product_availability a JOIN products p USING (sku) WHERE a.available < 0;
CREATE MATERIALIZED VIEW stock_value AS
  SELECT w.region, p.category, sum(s.available * p.price) AS total
  FROM stock s JOIN products p USING (sku) JOIN warehouses w USING (warehouse) GROUP BY w.region, p.category;
CREATE MATERIALIZED VIEW cart_value AS
  SELECT r.shopper, sum(r.quantity * p.price) AS total, count(*) AS item_count
  FROM reservations r JOIN products p USING (sku) GROUP BY r.shopper;
CREATE MATERIALIZED VIEW category_shoppers AS
  SELECT p.category, count(DISTINCT r.shopper) AS shopper_count FROM reservations r JOIN products p USING (sku) GROUP BY p.category;
CREATE MATERIALIZED VIEW trending_products AS
  SELECT sku, sum(quantity) AS reserved FROM reservations GROUP BY sku ORDER BY reserved DESC, sku LIMIT 20;
CREATE MATERIALIZED VIEW lowest_stock AS
  SELECT warehouse, min(available) AS available FROM stock GROUP BY warehouse;
CREATE MATERIALIZED VIEW idle_premium_products AS
  SELECT p.category, count(*) AS product_count FROM products p
  WHERE p.price > 900 AND NOT EXISTS (SELECT 1 FROM reservations r WHERE r.sku = p.sku) GROUP BY p.category;
