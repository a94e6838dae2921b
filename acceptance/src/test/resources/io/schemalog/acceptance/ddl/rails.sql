-- In the style of an Active Record structure.sql followed by its migrations.
/*!40101 SET @OLD_SQL_MODE=@@SQL_MODE, SQL_MODE='NO_AUTO_VALUE_ON_ZERO' */;
CREATE TABLE `schema_migrations` (`version` varchar(255) NOT NULL PRIMARY KEY) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4;
CREATE TABLE `sellers` (`id` bigint NOT NULL AUTO_INCREMENT PRIMARY KEY, `email` varchar(255) DEFAULT '' NOT NULL, `admin` tinyint(1) DEFAULT FALSE, `rating` float(24) DEFAULT 0.0, `score` float(53), `bio` text(65535), `avatar` blob(16777215), `settings` json DEFAULT (JSON_OBJECT()), `created_at` datetime(6) NOT NULL, `updated_at` datetime(6) DEFAULT CURRENT_TIMESTAMP(6) NOT NULL, UNIQUE INDEX `index_sellers_on_email` (`email`));
CREATE TABLE `listings` (`id` int(11) auto_increment PRIMARY KEY, `seller_id` bigint NOT NULL, `price` decimal(10,2) DEFAULT 0, `state` int(11) DEFAULT '0', CONSTRAINT `fk_rails_1a2b` FOREIGN KEY (`seller_id`) REFERENCES `sellers` (`id`));
CREATE INDEX `index_listings_on_seller_id` USING btree ON `listings` (`seller_id`);
ALTER TABLE `listings` ADD `title` varchar(100) COLLATE utf8mb4_bin COMMENT 'shown; in search' AFTER `id`, ADD INDEX `by_title` (`title`(20)), ALGORITHM = INPLACE;
ALTER TABLE `listings` CHANGE `state` `status` smallint(5) unsigned DEFAULT 1 NOT NULL;
ALTER TABLE `listings` RENAME INDEX `by_title` TO `index_listings_on_title`;
ALTER TABLE `listings` ALTER COLUMN `price` SET DEFAULT 9.5;
ALTER TABLE `listings` ADD `price_cents` bigint AS (price * 100) STORED;
ALTER TABLE `listings` ADD CONSTRAINT chk_rails_3c4d CHECK (price >= 0);
ALTER TABLE `listings` DROP CHECK `chk_rails_3c4d`;
ALTER TABLE `listings` DROP FOREIGN KEY `fk_rails_1a2b`;
DROP INDEX `index_listings_on_seller_id` ON `listings`;
ALTER TABLE `listings` DROP COLUMN `seller_id`;
RENAME TABLE `listings` TO `offers`;
INSERT INTO `schema_migrations` (version) VALUES ('20240101000000'), ('a;b');
/*!40101 SET SQL_MODE=@OLD_SQL_MODE */;
