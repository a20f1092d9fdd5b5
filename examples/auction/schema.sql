CREATE TABLE people (person_id bigint PRIMARY KEY, name text NOT NULL, state text NOT NULL, joined_at timestamp NOT NULL);
CREATE TABLE auctions (auction_id bigint PRIMARY KEY, seller_id bigint NOT NULL, category integer NOT NULL, opened_at timestamp NOT NULL, closes_at timestamp NOT NULL);
CREATE TABLE bids (auction_id bigint NOT NULL, bidder_id bigint NOT NULL, price bigint NOT NULL, channel text NOT NULL, placed_at timestamp NOT NULL);
