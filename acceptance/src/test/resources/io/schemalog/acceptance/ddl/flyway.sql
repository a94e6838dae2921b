/* In the style of handwritten Flyway and Hibernate migrations. */
create table customer (
    id binary(16) not null default (uuid_to_bin(uuid())),
    active bit not null default 1,
    code national varchar(10),
    rank_in_region int zerofill default 7,
    since date default (current_date),
    seen timestamp(3) null default null on update now(3),
    constraint pk_customer primary key (id)
) engine=InnoDB;
create table invoice (
    id serial,
    customer_id binary(16) references customer (id),
    payer_id binary(16),
    issued datetime not null default '2020-01-01',
    constraint foreign key (payer_id) references customer (id) on delete set null on update no action,
    constraint unique_payer unique (payer_id, issued)
);
alter table invoice add (net decimal(9,3) default -.5, tax dec default 1.5, index (net));
alter table invoice drop foreign key invoice_ibfk_1, drop constraint unique_payer;
alter table invoice change net tax decimal(9,3), change tax net dec first;
alter table invoice default charset = latin1;
alter table invoice add note text(300), add clustered varchar(5) default 'a' 'b';
create table invoice_backup as select * from invoice where id > 5;
create table invoice_totals (rownumber int auto_increment primary key, net bigint) select id as invoice_id, net from invoice;
create temporary table scratch like invoice;
alter table scratch add flag bool;
drop temporary table scratch;
create temporary table leftover (id int);

DELIMITER $$
create trigger invoice_audit before insert on invoice for each row
begin
    set new.note = 'a;b$$';
end$$
DELIMITER ;

create or replace view recent_invoice as select id from invoice;
create table event_log (
    id bigint not null,
    logged date not null,
    primary key (id, logged)
) partition by range (year(logged)) (partition p0 values less than (2020));
alter table event_log add partition (partition p1 values less than maxvalue);
alter table event_log rename as audit_log, add source set('web', 'app ') default 'app,web' invisible;
rename tables customer to hold, audit_log to customer, hold to audit_log
