-- Anonymous rows with fields of other types can be listed together, but not compared.
SELECT ROW(1) UNION SELECT ROW(1.0);
> ERROR 42804
SELECT ROW(1) EXCEPT SELECT ROW(1.0);
> ERROR 42804
SELECT ROW(1, 'a'::varchar) UNION SELECT ROW(1, 'a'::varchar(5));
> row record
> (1,a)
