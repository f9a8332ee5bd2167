-- With back references, an empty match at the end of the text is missed if a match might have ended just before it.
SELECT t, p, t ~ p, regexp_replace(t, p, '-', 'g')
FROM unnest(ARRAY['', 'a', 'aa', 'abc']) t, unnest(ARRAY['($)*\1', '$()|^\1', '()*\1', '($)\1', '(a*)\1']) p
ORDER BY 1, 2;
> t text | p text | ?column? bool | regexp_replace text
>  | $()|^\1 | t | -
>  | ($)*\1 | t | -
>  | ($)\1 | t | -
>  | ()*\1 | t | -
>  | (a*)\1 | t | -
> a | $()|^\1 | f | a
> a | ($)*\1 | f | a
> a | ($)\1 | t | a-
> a | ()*\1 | t | -a-
> a | (a*)\1 | t | -a-
> aa | $()|^\1 | t | aa-
> aa | ($)*\1 | f | aa
> aa | ($)\1 | t | aa-
> aa | ()*\1 | t | -a-a-
> aa | (a*)\1 | t | --
> abc | $()|^\1 | t | abc-
> abc | ($)*\1 | f | abc
> abc | ($)\1 | t | abc-
> abc | ()*\1 | t | -a-b-c-
> abc | (a*)\1 | t | -a-b-c-
