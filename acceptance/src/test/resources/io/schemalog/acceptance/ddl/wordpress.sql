# In the style of a phpMyAdmin export of a WordPress site, with later upgrades.
SET SQL_MODE = "NO_AUTO_VALUE_ON_ZERO";
START TRANSACTION;
ALTER DATABASE CHARACTER SET utf8 COLLATE utf8_general_ci;
CREATE TABLE IF NOT EXISTS `site_entries` (
  `ID` bigint(20) UNSIGNED NOT NULL,
  `published` datetime NOT NULL DEFAULT '0000-00-00 00:00:00',
  `birthday` date NOT NULL default '0000-00-00',
  `touched` timestamp NOT NULL DEFAULT current_timestamp() ON UPDATE current_timestamp(),
  `body` longtext NOT NULL,
  `summary` text NOT NULL DEFAULT '',
  `tagline` tinytext,
  `slug` varchar(200) NOT NULL DEFAULT '',
  `url` varchar(1000) NOT NULL DEFAULT "http://",
  `visible` enum('Y','N') NOT NULL default 'y',
  `votes` int(11) NOT NULL DEFAULT '0',
  KEY url (url)
) ENGINE=InnoDB;
ALTER TABLE `site_entries`
  ADD PRIMARY KEY (`ID`),
  ADD KEY `slug` (`slug`(191)),
  ADD FULLTEXT KEY `search` (`body`);
ALTER TABLE `site_entries`
  MODIFY `ID` bigint(20) UNSIGNED NOT NULL AUTO_INCREMENT, AUTO_INCREMENT=42;
ALTER TABLE site_entries DROP INDEX url, DROP INDEX slug, ADD INDEX slug(slug(100));
ALTER TABLE site_entries CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_520_ci;
CREATE TABLE site_counters (
  kind char(3) NOT NULL,
  serial_number mediumint(9) NOT NULL auto_increment,
  PRIMARY KEY  (kind, serial_number)
) ENGINE=MyISAM DEFAULT CHARACTER SET latin1 PACK_KEYS=0 ROW_FORMAT=FIXED;
COMMIT;
