-- V gives sixteen decimals.
SELECT to_number('12345', '999V99') AS a, to_number('12', '9V9') AS b, to_number('0', '9V9') AS c;
> a numeric | b numeric | c numeric
> 123.4500000000000000 | 1.2000000000000000 | 0.0000000000000000
