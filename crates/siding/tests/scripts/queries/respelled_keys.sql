-- A key that equals the old one but is spelled anew is a change for every action but NO ACTION.
CREATE TABLE p (k numeric PRIMARY KEY);
> CREATE TABLE
CREATE TABLE restricted (k numeric REFERENCES p ON UPDATE RESTRICT);
> CREATE TABLE
CREATE TABLE nulled (k numeric REFERENCES p ON UPDATE SET NULL);
> CREATE TABLE
CREATE TABLE plain (k numeric REFERENCES p);
> CREATE TABLE
INSERT INTO p VALUES (1.0), (2.0);
> INSERT 0 2
INSERT INTO restricted VALUES (1.0);
> INSERT 0 1
INSERT INTO nulled VALUES (2.0);
> INSERT 0 1
INSERT INTO plain VALUES (2.0);
> INSERT 0 1
UPDATE p SET k = k;
> UPDATE 2
UPDATE p SET k = 1.00 WHERE k = 1;
> ERROR 23503
UPDATE p SET k = 2.00 WHERE k = 2;
> UPDATE 1
SELECT * FROM nulled, plain;
> k numeric | k numeric
> NULL | 2.0
