-- A write-off's place among the orders to erase. Those that are older wait for as long as the file is written off.
ALTER TABLE write_offs ADD serial bigint NOT NULL DEFAULT nextval('orders_and_rights');
