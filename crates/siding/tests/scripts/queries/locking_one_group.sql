-- HAVING makes one group, whose rows cannot be locked even though they are not read.
CREATE TABLE t (id int);
> CREATE TABLE
SELECT 1 FROM t HAVING true FOR UPDATE;
> ERROR 0A000
