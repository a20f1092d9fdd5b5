-- Modeled on the queries of the Nexmark benchmark.
CREATE MATERIALIZED VIEW selected_bids AS
  SELECT auction_id, price * 0.908 AS price_eur FROM bids WHERE auction_id % 123 = 0;
CREATE MATERIALIZED VIEW local_auctions AS
  SELECT p.name, p.state, a.auction_id FROM auctions a JOIN people p ON p.person_id = a.seller_id
  WHERE a.category = 10 AND p.state IN ('OR', 'ID', 'CA');
CREATE MATERIALIZED VIEW winning_bids AS
  SELECT a.auction_id, a.category, a.seller_id, a.closes_at, max(b.price) AS price
  FROM auctions a JOIN bids b ON b.auction_id = a.auction_id
  WHERE b.placed_at BETWEEN a.opened_at AND a.closes_at GROUP BY a.auction_id, a.category, a.seller_id, a.closes_at;
CREATE MATERIALIZED VIEW category_prices AS
  SELECT category, avg(price) AS average_price FROM winning_bids GROUP BY category;
CREATE MATERIALIZED VIEW seller_prices AS
  SELECT seller_id, avg(price) AS average_price
  FROM (SELECT *, row_number() OVER (PARTITION BY seller_id ORDER BY closes_at DESC, auction_id) AS n FROM winning_bids) w
  WHERE n <= 10 GROUP BY seller_id;
CREATE MATERIALIZED VIEW hot_auctions AS
  SELECT auction_id, count(*) AS bid_count FROM bids WHERE placed_at > now() - interval '10 seconds'
  GROUP BY auction_id ORDER BY bid_count DESC, auction_id LIMIT 10;
CREATE MATERIALIZED VIEW highest_bids AS
  SELECT date_bin('10 seconds', placed_at, timestamp '2000-01-01') AS period, max(price) AS price FROM bids GROUP BY 1;
CREATE MATERIALIZED VIEW new_sellers AS
  SELECT DISTINCT p.person_id, p.name FROM people p JOIN auctions a ON a.seller_id = p.person_id
  WHERE a.opened_at < p.joined_at + interval '10 seconds';
CREATE MATERIALIZED VIEW channel_statistics AS
  SELECT channel, placed_at::date AS bid_date, count(*) AS bid_count, count(*) FILTER (WHERE price < 10000) AS low_bid_count,
    count(DISTINCT bidder_id) AS bidder_count, count(DISTINCT auction_id) AS auction_count
  FROM bids GROUP BY 1, 2;
CREATE MATERIALIZED VIEW auction_statistics AS
  SELECT auction_id, count(*) AS bid_count, min(price) AS lowest, max(price) AS highest, avg(price) AS average
  FROM bids GROUP BY auction_id;
CREATE MATERIALIZED VIEW top_bids AS
  SELECT auction_id, bidder_id, price
  FROM (SELECT *, row_number() OVER (PARTITION BY auction_id ORDER BY price DESC, bidder_id) AS n FROM bids) b WHERE n <= 10;
