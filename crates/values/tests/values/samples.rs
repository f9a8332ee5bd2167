//! Texts to read as each type: ordinary values, edges, and some that are not valid.

use siding_values::{NoSession, Type, Value, oid};

/// The texts for a type. Those that are valid serve as its sample values.
pub fn texts(ty: &Type) -> Vec<&'static str> {
    let list = match ty.oid() {
        oid::BOOL => "t; f; YES;  off ; o; 1; tru; nope",
        oid::INT2 => "0; 1; -1; 2; 7; -32768; 32767; 32768;  +5 ; 1.0; ",
        oid::INT4 => "0; 1; -1; 2; 3; 5; -3; 12; 28; 2024; -2147483648; 2147483647; 2147483648; x",
        oid::INT8 => {
            "0; 1; -1; 6; 10239; 10485760; 5000000000; -9223372036854775808; 9223372036854775807; 9223372036854775808"
        }
        oid::OID => "0; 23; 4294967295; -1; 4294967296",
        oid::FLOAT4 => {
            "0; -0; 1; 0.1; -2.5; 1e6; 123456.7; 33554450; 3e38; 1e-40; inf; NaN; 1e39; 1e-50; 1x"
        }
        oid::FLOAT8 => {
            "0; -0; 1; 0.5; -2.5; 3.5; 30; 0.1; 12.34; 0.0001; 1e-5; 1e15; 123456789.125; 1e23; 1e308; -inf; NaN; 1e309"
        }
        oid::NUMERIC => {
            "0; 0.00; 1; 1.0; -1; 2; 0.5; -2.5; 12.345; 0.000123; 9999.9995; 1e3; 1.5e-3; 9223372036854775807; \
             -123456789012345678901234567890.123456; NaN; inf; -Infinity; .5; 5.; 1e; 1e200000; --1; 1 2"
        }
        oid::TEXT | oid::VARCHAR | oid::NAME | oid::BPCHAR => {
            "; a; b; ab; a  ; Hello wOrld; héllo wörld; a,b,,c; ,; %l_o%; it's \\ \"so\"; 42; select; a.\"B c\""
        }
        oid::CHAR => "a; ; xyz; \\351",
        oid::BYTEA => "; abc; b; \\x00ff10; \\x0; \\000\\\\a; \\xZZ; \\9",
        oid::UUID => {
            "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11; {A0EEBC999C0B4EF8BB6D6BB9BD380A12}; \
             a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a10; a0eebc99"
        }
        oid::DATE => {
            "2024-02-29; 1999-01-08; 2021-01-03; 0044-03-15 BC; infinity; -infinity; 2023-02-29; January 8, 1999; \
             1/8/1999; 01/02/03; 1999-Jan-08; 08-Jan-1999; 8 Jan 99; 19990108; 990108; 1999.008; J2451187; epoch; \
             13/1/1999; 2024-01-01T10:00:00Z; 5874897-12-31; 5874898-01-01; 0000-01-01; nonsense; "
        }
        oid::TIME => {
            "00:00; 04:05:06.789; 24:00:00; 23:59:59.9999999; 04:05 PM; 12:00 AM; 040506; 04:05:06-08; allballs; \
             25:00; 13:00 pm; 4"
        }
        oid::TIMETZ => {
            "04:05:06.789-8; 04:05:06+05:30; 12:05:06.789Z; 23:00 PST; 040506-08; \
             2003-04-12 04:05:06 America/New_York; 04:05+16"
        }
        oid::TIMESTAMP | oid::TIMESTAMPTZ => {
            "2024-02-29 13:45:30.123456; 2024-03-31 01:30:00; 2023-10-29 01:30:00; 1999-01-08 04:05:06 -8:00; \
             2000-01-01; 1969-12-31T23:59:59.5Z; 0044-03-15 12:00 BC; 1800-06-01 00:00; infinity; -infinity; epoch; \
             Mon Feb 10 17:32:01 1997 PST; 1997-02-10 17:32:01 America/New_York; 19970210T173201; \
             2024-01-01 24:00:00; 2020-06-30 23:59:60; 294276-12-31 23:59:59; 294277-01-01; \
             2024-01-01 10:00 Nowhere/Else; 2024-01-01 10"
        }
        oid::INTERVAL => {
            "0; 1 day; 24 hours; 1 mon; -1 year 2 mons; 1 year 2 mons 3 days 04:05:06.7; -1 day +02:03; 90 min; \
             1.5 weeks; 1.75 months; 100:00:01; @ 3 days 2 hours ago; 1-2; 3 4:05:06; P1Y2M3DT4H5M6S; \
             P0001-02-03T04:05:06; PT-0.5S; 1d2h; 1 day 1 day; 2147483648 days; 1 fortnight; 5 microseconds; "
        }
        oid::JSON | oid::JSONB => {
            concat!(
                r#"null; true; 1.50; -1e2; "a"; "\u00e9\n\ud83d\ude00"; []; {}; [1, "a", [2, null], {"b": 3}]; "#,
                r#"["a","b"]; {"b":1, "a":{"b":[1,2],"c":null}, "ab":"x", "b":2}; {"a":{"c":null}}; 01; [1,]; "#,
                r#"{"a"}; "\x"; [1] 2; "#,
            )
        }
        oid::INET | oid::CIDR => {
            "192.168.1.5; 192.168.1.0/24; 192.168.1.5/24; 10/8; 0.0.0.0/0; ::1; 2001:db8::/32; 255.255.255.255; \
             1.2.3.256; 1.2.3.4/33"
        }
        oid::INT4RANGE | oid::INT8RANGE | oid::NUMRANGE => {
            "empty; [1,3); (1,3]; [3,5]; (,2); [2,); (,); [1,1); (1,2); [2,1]; [1,2147483647]; [1.5,2.50); [1,2; 1"
        }
        oid::DATERANGE | oid::TSRANGE | oid::TSTZRANGE => {
            r#"empty; [2024-01-01,2024-02-01]; ("2024-02-01 10:00",); (-infinity,infinity]; [2024-02-01,2024-02-01]"#
        }
        oid::JSONPATH => {
            concat!(
                r#"$; $.a.b[*]; strict $.a; $[0 to 1, last]; $.*; $.**; $.**{2}; $[*] ? (@ > 0 || @ == "a"); "#,
                r#"$.size() + 1 * -2; -$[0].abs(); $.b == 2; $ like_regex "^A" flag "i"; "#,
                r#"exists($.a.c) && !($.ab starts with "y"); strict ($[*] > 0) is unknown; $.type(); $x; @; $.; "#,
                r#"1 && 2"#,
            )
        }
        oid::HSTORE => r#"; a=>1; "b c"=>"d\"", a=>NULL, ab=>b"#,
        oid::TSVECTOR => "; a b; a:1A,3 b:2 'it''s':4C abc:200; a:; 'a",
        oid::TSQUERY => "; a; a & b; !a | b:B; a:* <-> !(b <2> a); a &",
        oid::CITEXT => "; a; A; Hello wOrld; é",
        oid::MACADDR => "08:00:2b:01:02:03; 0800.2b01.0204; 08:00",
        oid::BIT | oid::VARBIT => "; 1; 0101; 1100; x1F; 101010101; 2",
        oid::TID => "(0,1); (4294967295,65535); (1)",
        oid::PG_LSN => "0/0; 16/B374D848; FFFFFFFF/FFFFFFFF; 1",
        oid::INT2VECTOR | oid::OIDVECTOR => "1 2 3; 7; x",
        oid::XID | oid::CID | oid::XID8 => "0; 1; 77",
        _ if ty.is(&Type::INT4_ARRAY) => {
            "{}; {1,2,3}; {2}; {3,NULL,1}; {{1,2},{3,4}}; [0:1]={2,5}; { 1 , 2 }; {1,,2}; {{1},{2,3}}; {1; [1:3]={1}; \
             {a}"
        }
        _ if ty.is(&Type::TEXT_ARRAY) => {
            r#"{}; {a}; {a,b}; {a,b,0}; {2,1}; {"a b",NULL,"NULL","","q\"\\"}; {a\ ,b c}; {a"b}"#
        }
        _ => return Vec::new(),
    };
    list.split("; ").collect()
}

/// The valid texts for a type, with their values.
pub fn values(ty: &Type) -> Vec<(&'static str, Value)> {
    texts(ty)
        .into_iter()
        .filter_map(|text| Some((text, Value::from_text(text, ty, &NoSession).ok()?)))
        .collect()
}

/// Every type that has samples.
pub fn types() -> Vec<Type> {
    let builtin = siding_values::BUILTIN_TYPES
        .iter()
        .filter_map(|builtin| Type::from_oid(builtin.oid));
    builtin
        .chain([Type::INT4_ARRAY, Type::TEXT_ARRAY])
        .filter(|ty| !texts(ty).is_empty())
        .collect()
}

/// The texts for an argument that is a pattern, a template, a unit or the like, which general samples would never be.
pub fn special_texts(function: &str, position: usize, first: &Type) -> Option<Vec<&'static str>> {
    let is_regex = function.starts_with("regexp_")
        || ["~", "~*", "!~", "!~*", "substring"].contains(&function);
    let list = match (function, position) {
        ("extract" | "date_part" | "date_trunc", 0) => {
            "microseconds; ms; second; minute; HOUR; day; week; month; quarter; year; decade; century; millennium; \
             dow; isodow; doy; isoyear; julian; epoch; timezone; timezone_hour; timezone_minute; eon"
        }
        ("timezone", 0) | ("date_trunc", 2) | ("make_timestamptz", 6) => {
            "UTC; america/new_york; Asia/Kolkata; PST; UTC+3; Mars"
        }
        ("encode" | "decode", 1) => "hex; base64; escape; rot13",
        ("decode", 0) => "; 00ff; YWJj; YQ==; a\\000\\\\; 0",
        ("convert" | "convert_from" | "convert_to", 1..) => "UTF8; LATIN1",
        ("normalize" | "is_normalized", 1) => "NFC; nfd; NFKC; NFKD; other",
        ("format", 0) => "%s; %I and %L%%; %1$s %1$5s|%1$-5s|; %s %s; %z; %",
        ("pg_size_bytes", 0) => "1; 1.5 kB; 2MB; 1 XB; big",
        ("to_char", 1) if first.category() == siding_values::Category::Numeric => {
            "999; 9999.99; FM9999.99; FM990.00; 0000; S999D9; 999S; 9,999,999.999; 999MI; 999PR; SG999; PL999; .999; \
             FM999th; 99V99; RN; 9.99EEEE; L999; \"n:\"999"
        }
        ("to_char", 1) => {
            "YYYY-MM-DD HH24:MI:SS.US; FMDay, FMDDth FMMonth YY; DY MON dd HH12 am; Day Month|; HH:MI:SS.MS SSSS FF2; \
             IYYY-IW-ID IDDD DDD D W WW Q J; CC Y,YYY B.C. RM; TZ OF TZH:TZM; \"Year\" YYYY; "
        }
        ("to_date" | "to_timestamp", 0) => {
            "2024-02-29; 2024-02-29 13:45:30.25; 20240229; 05 Dec 2000; 2000  JUN; 23-1-5 1:02 PM; 2023-02-30; x"
        }
        ("to_date" | "to_timestamp", 1) => {
            "YYYY-MM-DD; YYYY-MM-DD HH24:MI:SS.MS; YYYYMMDD; DD Mon YYYY; YYYY MON; YY-MM-DD HH:MI AM; IYYY-IW-ID; \
             YYYY-DDD"
        }
        ("to_number", 0) => "12; -12.5; 1,234.56; 12-; <7>; x",
        ("to_number", 1) => "999; 9,999.99; 99S; 999PR; S99D9",
        ("~~" | "!~~" | "~~*" | "!~~*" | "like" | "like_escape", 1) => {
            "; %; _; a%; %L%; h_llo%; %o%o%; \\%%; %\\\\%; a_ ; ,"
        }
        ("regexp_replace", 2) => "; X; <\\1\\&\\\\>",
        (
            "regexp_replace"
            | "regexp_match"
            | "regexp_matches"
            | "regexp_like"
            | "regexp_split_to_array"
            | "regexp_split_to_table",
            2..,
        ) => "; g; i; gi; z",
        ("regexp_count" | "regexp_instr" | "regexp_substr", 3..) => "; i",
        (_, 1) if is_regex => {
            "; a; ^h; o$; l+; (l)(x)?; a|ab; (a|ab)(c?); [[:upper:]]\\w*; \\s+; [^,]*; .*?o; (.)\\1; \\mw; l(?=o); \
             [a-c]{2}; (?i)H; \\d; (; *; [z-a]; \\q"
        }
        _ => return None,
    };
    Some(list.split("; ").collect())
}
