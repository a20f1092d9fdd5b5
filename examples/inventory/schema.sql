CREATE TABLE products (sku text PRIMARY KEY, category text NOT NULL, price numeric(10,2) NOT NULL);
CREATE TABLE warehouses (warehouse text PRIMARY KEY, region text NOT NULL);
CREATE TABLE stock (sku text, warehouse text, received integer NOT NULL, available integer NOT NULL, PRIMARY KEY (sku, warehouse));
CREATE TABLE reservations (reservation_id text PRIMARY KEY, shopper text NOT NULL, sku text NOT NULL, warehouse text NOT NULL, quantity integer NOT NULL);
