--
-- In the style of sqlmigrate.
--
BEGIN;
CREATE TABLE `shop_account` (`id` integer AUTO_INCREMENT NOT NULL PRIMARY KEY, `name` varchar(150) NOT NULL UNIQUE, `is_staff` bool NOT NULL, `notes` longtext NOT NULL, `age` smallint UNSIGNED NOT NULL CHECK (`age` >= 0), `weight` double precision NULL, `balance` numeric(12, 2) NOT NULL, `token` char(32) NOT NULL, `joined` datetime(6) NULL, `opens` time(6) NULL);
CREATE TABLE `shop_cart` (`id` bigint AUTO_INCREMENT NOT NULL PRIMARY KEY, `account_id` integer NOT NULL);
ALTER TABLE `shop_cart` ADD CONSTRAINT `shop_cart_account_id_5e6f_fk_shop_account_id` FOREIGN KEY (`account_id`) REFERENCES `shop_account` (`id`);
ALTER TABLE `shop_cart` ADD COLUMN `owner_id` integer NULL , ADD CONSTRAINT `shop_cart_owner_id_fk` FOREIGN KEY (`owner_id`) REFERENCES `shop_account`(`id`);
ALTER TABLE `shop_cart` ADD COLUMN `quantity` integer UNSIGNED DEFAULT 1 NOT NULL CHECK (`quantity` >= 0);
ALTER TABLE `shop_cart` ALTER COLUMN `quantity` DROP DEFAULT;
ALTER TABLE `shop_cart` ADD COLUMN `message` longtext DEFAULT ('') NOT NULL;
ALTER TABLE `shop_cart` ADD COLUMN `extra` json DEFAULT ('{}') NOT NULL;
ALTER TABLE `shop_cart` ADD COLUMN `created` datetime(6) DEFAULT (CURRENT_TIMESTAMP(6)) NOT NULL;
ALTER TABLE `shop_cart` ADD CONSTRAINT `shop_cart_account_owner_uniq` UNIQUE (`account_id`, `owner_id`);
CREATE INDEX `shop_account_lower_name` ON `shop_account` ((LOWER(`name`)) DESC);
ALTER TABLE `shop_cart` DROP FOREIGN KEY `shop_cart_owner_id_fk`;
DROP INDEX `shop_cart_owner_id_fk` ON `shop_cart`;
ALTER TABLE `shop_cart` RENAME COLUMN `owner_id` TO `buyer_id`;
ALTER TABLE `shop_account` MODIFY `token` varchar(64) NULL;
CREATE TABLE `shop_unused` (`id` integer NOT NULL PRIMARY KEY);
DROP TABLE `shop_unused` CASCADE;
COMMIT;
