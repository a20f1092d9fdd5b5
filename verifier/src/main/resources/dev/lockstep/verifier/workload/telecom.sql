-- A mobile network. Credit moves between lines and is never created, so the invariant views are always empty.
CREATE TABLE verify_tariffs (plan text, zone smallint, rate numeric(8,5) NOT NULL, PRIMARY KEY (plan, zone));
CREATE TABLE verify_towers (tower_code text PRIMARY KEY, zone smallint NOT NULL, height double precision,
    opened_on date NOT NULL, channel_count integer NOT NULL);
CREATE TABLE verify_lines (line_id uuid PRIMARY KEY, tower_code text, plan text NOT NULL, credit numeric(18,2) NOT NULL,
    byte_count bigint NOT NULL, is_roaming boolean, sponsor_id uuid, nickname varchar(40));
CREATE TABLE verify_calls (shift smallint NOT NULL, line_id uuid NOT NULL, seconds integer NOT NULL,
    started_at timestamptz NOT NULL);
-- Its increments overflow.
CREATE TABLE verify_quotas (quota_id integer PRIMARY KEY, used smallint NOT NULL, cost numeric(3,1) NOT NULL);

CREATE MATERIALIZED VIEW verify_tower_credit AS
    SELECT tower_code, plan, sum(credit) AS credit, sum(byte_count) AS byte_count, count(*) AS line_count
    FROM verify_lines GROUP BY tower_code, plan;
CREATE MATERIALIZED VIEW verify_invariant_credit AS
    SELECT sum(credit) AS credit FROM verify_lines HAVING sum(credit) <> 0;
CREATE MATERIALIZED VIEW verify_invariant_plans AS
    SELECT plan FROM (SELECT plan, credit FROM verify_tower_credit UNION ALL SELECT plan, -credit FROM verify_lines) u
    GROUP BY plan HAVING sum(credit) <> 0;
-- A family of views that differ in one constant.
CREATE MATERIALIZED VIEW verify_basic_credit AS
    SELECT t.zone, sum(l.credit) AS credit, count(*) AS line_count
    FROM verify_lines l JOIN verify_towers t USING (tower_code) WHERE l.plan = 'basic' GROUP BY t.zone;
CREATE MATERIALIZED VIEW verify_family_credit AS
    SELECT t.zone, sum(l.credit) AS credit, count(*) AS line_count
    FROM verify_lines l JOIN verify_towers t USING (tower_code) WHERE l.plan = 'family' GROUP BY t.zone;
CREATE MATERIALIZED VIEW verify_prepaid_credit AS
    SELECT t.zone, sum(l.credit) AS credit, count(*) AS line_count
    FROM verify_lines l JOIN verify_towers t USING (tower_code) WHERE l.plan = 'prepaid' GROUP BY t.zone;
CREATE MATERIALIZED VIEW verify_pro_credit AS
    SELECT t.zone, sum(l.credit) AS credit, count(*) AS line_count
    FROM verify_lines l JOIN verify_towers t USING (tower_code) WHERE l.plan = 'pro' GROUP BY t.zone;
CREATE MATERIALIZED VIEW verify_senior_credit AS
    SELECT t.zone, sum(l.credit) AS credit, count(*) AS line_count
    FROM verify_lines l JOIN verify_towers t USING (tower_code) WHERE l.plan = 'senior' GROUP BY t.zone;
CREATE MATERIALIZED VIEW verify_zone_charge AS
    SELECT t.zone, l.plan, sum(l.byte_count * r.rate) AS charge, round(avg(l.credit), 4) AS mean_credit
    FROM verify_lines l JOIN verify_towers t USING (tower_code) JOIN verify_tariffs r ON r.plan = l.plan AND r.zone = t.zone
    GROUP BY t.zone, l.plan;
CREATE MATERIALIZED VIEW verify_roaming_rollup AS
    SELECT plan, is_roaming, grouping(plan, is_roaming) AS level, sum(credit) FILTER (WHERE credit < 0) AS debt,
        max(byte_count) AS max_byte_count, bool_or(credit > 5000) AS has_surplus
    FROM verify_lines GROUP BY ROLLUP (plan, is_roaming);
CREATE MATERIALIZED VIEW verify_top_debtors AS
    SELECT plan, line_id, credit, nickname FROM (
        SELECT *, row_number() OVER (PARTITION BY plan ORDER BY credit, line_id) AS debt_rank FROM verify_lines) r
    WHERE debt_rank <= 3;
CREATE MATERIALIZED VIEW verify_tallest_towers AS
    SELECT DISTINCT ON (zone) zone, tower_code, height, opened_on FROM verify_towers
    ORDER BY zone, height DESC NULLS LAST, tower_code;
CREATE MATERIALIZED VIEW verify_tower_years AS
    SELECT CAST(extract(year FROM opened_on) AS integer) AS year, sum(height) AS height,
        string_agg(left(tower_code, 1), '' ORDER BY tower_code) AS initials,
        sum(count(*)) OVER (ORDER BY CAST(extract(year FROM opened_on) AS integer)) AS running_count
    FROM verify_towers GROUP BY 1;
CREATE MATERIALIZED VIEW verify_sponsored_credit AS
    SELECT s.plan, count(*) AS line_count, sum(l.credit - s.credit) AS credit_difference
    FROM verify_lines l JOIN verify_lines s ON s.line_id = l.sponsor_id GROUP BY s.plan;
CREATE MATERIALIZED VIEW verify_unserved_lines AS
    SELECT plan, count(*) AS line_count FROM verify_lines
    WHERE tower_code NOT IN (SELECT tower_code FROM verify_towers WHERE channel_count > 0) GROUP BY plan;
CREATE MATERIALIZED VIEW verify_busy_towers AS
    SELECT t.tower_code, t.zone FROM verify_towers t
    WHERE t.channel_count > (SELECT avg(o.channel_count) + 25 FROM verify_towers o WHERE o.zone = t.zone);
CREATE MATERIALIZED VIEW verify_recent_calls AS
    SELECT l.plan, count(DISTINCT c.line_id) AS caller_count, sum(c.seconds) AS seconds, min(c.started_at) AS first_call
    FROM verify_calls c LEFT JOIN verify_lines l USING (line_id)
    WHERE c.started_at > now() - interval '3 seconds' GROUP BY l.plan;
CREATE MATERIALIZED VIEW verify_long_calls AS
    SELECT c.shift, c.line_id, c.seconds, l.nickname FROM verify_calls c JOIN verify_lines l USING (line_id)
    WHERE c.seconds > 590 AND l.is_roaming;
CREATE MATERIALIZED VIEW verify_quota_ids AS SELECT quota_id FROM verify_quotas;
-- In error for half of the time, while tower a0 has no channels; so is the view on it.
CREATE MATERIALIZED VIEW verify_channel_load AS
    SELECT c.plan, c.line_count / t.channel_count AS lines_per_channel, c.credit
    FROM verify_tower_credit c JOIN verify_towers t USING (tower_code) WHERE t.tower_code = 'a0';
CREATE MATERIALIZED VIEW verify_peak_load AS SELECT max(lines_per_channel) AS lines_per_channel FROM verify_channel_load;
-- In error while one of its rows has overflowed in `used`; `cost` does not concern it.
CREATE MATERIALIZED VIEW verify_quota_use AS SELECT quota_id, used FROM verify_quotas WHERE quota_id <> 0;
