CREATE TABLE costs (sku text PRIMARY KEY, amount numeric(10, 2) NOT NULL);
CREATE TABLE rates (currency text PRIMARY KEY, rate numeric(10, 4) NOT NULL);
INSERT INTO costs VALUES ('chair', 40.00), ('desk', 120.00);
INSERT INTO rates VALUES ('EUR', 0.9000), ('GBP', 0.8000);
