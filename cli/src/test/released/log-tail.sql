INSERT INTO items (id, category) VALUES (2, 'ignored'), (301, 'added') ON CONFLICT DO NOTHING;
INSERT INTO items (id, category) VALUES (3, 'ignored') ON CONFLICT (id) DO UPDATE SET price = items.price * 2;
UPDATE items SET name = upper(name) WHERE id = 4;
UPDATE items SET price = price + 1 WHERE rating = 2;
UPDATE items SET price = price + 1 WHERE id = 404;
DELETE FROM sales WHERE item_id = 17;
CREATE MATERIALIZED VIEW late_view AS SELECT is_active, sum(quantity) AS total FROM items GROUP BY is_active;
DELETE FROM items WHERE id = 5;
