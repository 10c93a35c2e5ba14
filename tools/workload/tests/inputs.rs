//! Logs as users have them: MONITOR captures, CSV, gzip, and files that are none of these.

use std::io::Write;

use huddle_workload::{Input, InputOptions, Operation};

/// The operations, as `a b | !c`.
fn read_with(bytes: &[u8], options: &InputOptions) -> Result<String, String> {
    let Input { trace, .. } = Input::read(bytes, options).map_err(|error| error.to_string())?;
    let key = |&item: &u32| String::from_utf8_lossy(trace.catalogue().key(item)).into_owned();
    let operations = trace.operations().map(|operation| match operation {
        Operation::Query(items) => items.iter().map(key).collect::<Vec<_>>().join(" "),
        Operation::Write(item) => format!("!{}", key(&item)),
    });
    Ok(operations.collect::<Vec<_>>().join(" | "))
}

fn read(text: &str) -> Result<String, String> {
    read_with(text.as_bytes(), &InputOptions::default())
}

const CAPTURE: &str = r#"OK
1700000000.000100 [0 10.0.0.1:1] "mget" "a" "b\"\x41" "a"
1700000000.001000 [0 10.0.0.1:1] "GET" "p1"
1700000000.001002 [0 [::1]:2] "HMGET" "other" "field"
1700000000.001004 [0 10.0.0.1:1] "GET" "p2"
1700000000.002000 [0 10.0.0.1:1] "GET" "alone"
1700000000.003000 [0 10.0.0.1:1] "MULTI"
1700000000.004000 [0 10.0.0.1:1] "GET" "m1"
1700000000.005000 [0 10.0.0.1:1] "GET" "m2"
1700000000.005001 [0 10.0.0.1:1] "EXEC"
1700000000.006000 [3 unix:/redis.sock] "MSET" "a" "1" "b" "2"
1700000000.007000 [0 10.0.0.1:1] "BLPOP" "list" "x"
1700000000.008000 [0 lua] "GET" "scripted"
1700000000.009000 [0 10.0.0.1:1] "MGET" "cut sh"#;

#[test]
fn reads_that_a_connection_sent_together_are_one_query() {
    let expected = "a b\"A | other | p1 p2 | alone | m1 m2 | !db3:a | !db3:b";
    assert_eq!(read(CAPTURE).unwrap(), expected);
    let input = Input::read(CAPTURE.as_bytes(), &InputOptions::default()).unwrap();
    assert!(input.describe().contains("MONITOR"), "{}", input.describe());
    assert_eq!(input.capture.unwrap().lacking, [("BLPOP".to_owned(), 1)]);
}

#[test]
fn a_script_is_a_query_of_all_its_keys_and_only_leaders_answer_reads_beside_a_write() {
    let lines = [
        r#"a:1] "EVALSHA" "digest" "1" "list""#,
        r#"lua] "LRANGE" "list" "0" "-1""#,
        r#"lua] "HGETALL" "listed""#,
        r#"a:2] "EVAL" "text" "1" "lone""#,
        r#"lua] "INCR" "lone""#,
        r#"a:3] "MULTI""#,
        r#"a:3] "MGET" "m1" "m2""#,
        r#"a:3] "INCR" "views""#,
        r#"a:3] "EXEC""#,
        r#"a:4] "EVAL" "text" "2" "stock" "cart""#,
        r#"lua] "SADD" "cart" "tea""#,
    ];
    let capture = String::from_iter((1..).zip(lines).map(|(at, it)| format!("{at}.0 [0 {it}\n")));
    assert_eq!(
        read(&capture).unwrap(),
        "list listed | !lone | m1 m2 | !views | stock cart | !cart"
    );
    let input = Input::read(capture.as_bytes(), &InputOptions::default()).unwrap();
    assert_eq!(input.capture.unwrap().uncopied.len(), 4);
}

#[test]
fn hidden_logins_are_taken_to_be_right_and_a_database_is_that_of_its_line() {
    let lines = [
        r#"[0 a:1] "AUTH" "(redacted)" "(redacted)""#,
        r#"[0 a:1] "HELLO" "3" "AUTH" "(redacted)" "(redacted)""#,
        r#"[0 a:1] "HELLO" "(redacted)""#,
        r#"[15 a:1] "GET" "a""#,
        r#"[16 a:2] "GET" "a""#,
    ];
    let capture = String::from_iter(lines.map(|line| format!("1.0 {line}\n")));
    let input = Input::read(capture.as_bytes(), &InputOptions::default()).unwrap();
    let lacking = input.capture.unwrap().describe_lacking().unwrap();
    assert_eq!(lacking, "1 GET (its database is above 15)");
}

#[test]
fn a_query_of_more_keys_than_a_gateway_takes_names_the_limit_in_any_format() {
    let forms: [fn(Vec<String>) -> String; 4] = [
        |keys| keys.join(" "),
        |keys| {
            "query,key\n".to_owned() + &String::from_iter(keys.iter().map(|it| format!("1,{it}\n")))
        },
        |keys| format!("query,keys\n1,\"{}\"\n", keys.join(",")),
        |keys| format!("1.0 [0 a:1] \"MGET\" \"{}\"\n", keys.join("\" \"")),
    ];
    for form in forms {
        let read = |count| {
            let text = form((0..count).map(|number| format!("key:{number}")).collect());
            huddle_workload::Trace::read(text.as_bytes()).map(|trace| trace.catalogue().len())
        };
        assert_eq!(read(65_536).unwrap(), 65_536);
        let error = read(65_537).unwrap_err().to_string();
        assert!(error.contains("65536"), "{error}");
    }
}

#[test]
fn several_traces_are_played_in_turn_but_not_beside_captures() {
    let folder = tempfile::tempdir().unwrap();
    let files = [("first", "a b\n"), ("second", "c b\n!set a\n"), ("capture", CAPTURE)];
    let [first, second, capture] = files.map(|(name, text)| {
        std::fs::write(folder.path().join(name), text).unwrap();
        folder.path().join(name)
    });
    let trace = Input::open_all(&[&first, &second], &InputOptions::default()).unwrap().trace;
    assert_eq!(trace, huddle_workload::Trace::read(&b"a b\nc b\n!set a\n"[..]).unwrap());
    assert!(Input::open_all(&[&first, &capture], &InputOptions::default()).is_err());
}

#[test]
fn csv_is_read_in_each_of_its_layouts() {
    for text in [
        "a,b\nb,c,d\n",
        "a; b\r\nb; c;\"d\"\r\n",
        "item1,item2,item3\na,b,\nb,c,d\n",
        "\u{feff}InvoiceNo,StockCode,Description\n1,a,\"x, y\"\n2,b,z\n1,b,z\n2,c,z\n2,d,z\n",
        "request_id\tkey\n1\ta\n1\tb\n2\tb\n2\tc\n2\td\n",
        "7,a\n7,b\n8,b\n8,c\n8,d\n",
        "time,keys\n2024-05-17,\"[\"\"a\"\", \"\"b\"\"]\"\n2024-05-18,b|c|d\n",
    ] {
        assert_eq!(read(text).as_deref(), Ok("a b | b c d"), "{text}");
    }
}

#[test]
fn lists_are_read_as_postgresql_exports_them() {
    let table = r#"id,keys
1,"{a,b}"
2,{b}
3,"{""{u}:c"",NULL,""d,e""}"
4,{u}:c f:{u}
"#;
    assert_eq!(read(table).unwrap(), "a b | b | {u}:c d,e | {u}:c f:{u}");
}

#[test]
fn a_table_with_unknown_columns_is_refused_until_they_are_named() {
    let table = "what,price,who\na,1.5,x\nb,2,x\nb,2,y\n";
    assert!(read(table).unwrap_err().contains("--columns"));
    for columns in ["who,what", "3,1"] {
        let options = InputOptions { columns: Some(columns.into()), ..InputOptions::default() };
        assert_eq!(read_with(table.as_bytes(), &options).unwrap(), "a b | b");
    }
}

#[test]
fn keys_of_a_trace_may_hold_commas_braces_and_dates() {
    for line in ["tile:1,2 tile:1,3", "{user}:a {user}:b", "sales:2024-05-17 sales:2024-05-18"] {
        assert_eq!(read(line).unwrap(), line);
    }
}

#[test]
fn gzip_is_read_and_refused_if_cut_short() {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(CAPTURE.as_bytes()).unwrap();
    let (bytes, options) = (encoder.finish().unwrap(), InputOptions::default());
    assert_eq!(read_with(&bytes, &options), read(CAPTURE));
    assert!(read_with(&bytes[..bytes.len() - 9], &options).is_err());
}

#[test]
fn other_files_are_refused() {
    for (text, reason) in [
        ("{\"keys\": [1, 2]}\n{\"keys\": [2, 3]}\n", "JSON"),
        ("\x7fELF\x02\x01\x01\0\0", "binary"),
        ("PK\x03\x04", "zip"),
        ("2024-05-17 10:00:00 INFO started\n", "a log of some other kind"),
        ("1.2.3.4 - - [17/May/2024:10:00:00 +0000] \"GET / HTTP/1.1\" 200\n", "a log of some"),
        ("MGET a b\nGET c\n", "Redis commands"),
        ("2024-05-17,a,3\n2024-05-18,b,4\n", "a table"),
        (&format!("{CAPTURE}\nmore\n"), "line 14"),
    ] {
        let error = read(text).unwrap_err();
        assert!(error.contains(reason), "{error}");
    }
}

/// Twelve queries, each of three keys, with a row of this form for each key.
fn rows(form: &str) -> String {
    let row = |at: usize| form.replace("QUERY", &(at / 3).to_string()).replace("KEY", &key(at));
    (0..36).map(row).collect()
}

fn key(at: usize) -> String {
    format!("item:{}", at % 7)
}

fn queries(between_keys: &str, between_queries: &str) -> String {
    let query = |number: usize| [0, 1, 2].map(|at| key(3 * number + at)).join(between_keys);
    Vec::from_iter((0..12).map(query)).join(between_queries)
}

#[test]
fn a_log_gives_the_same_queries_however_it_was_saved() {
    let (pairs, expected) = (rows("QUERY,KEY\n"), Ok(queries(" ", " | ")));
    for text in [
        format!("request_id;key;millis\n{}", rows("QUERY;KEY;0,5\n")),
        format!("request_id|key\r{}", rows("QUERY|KEY\r")),
        format!("request_id key\n{}", rows("QUERY KEY\n")),
        format!("#,request_id,key\n{}", rows("#QUERY.KEY,QUERY,KEY\n")),
        format!("Items of each order\nMade on,1.2.2026\n,\nrequest_id,key\n{pairs}  \n,\n"),
        format!("sep=;\r\n\"Order No\";\"SKU\";\r\n{}", rows("\"QUERY\"; KEY ;\r\n")),
        format!("request_id,key,note\n{}", rows("QUERY,KEY,\"two\nlines\"\n")),
        format!("request_id,key\n{pairs}request_id,key\n"),
        format!("who,what\n{pairs}"),
        queries(" ", "\r"),
        queries("|", "\r\n"),
    ] {
        assert_eq!(read(&text), expected, "{text}");
        let wide = Vec::from_iter("\u{feff}".encode_utf16().chain(text.encode_utf16()));
        let wide = Vec::from_iter(wide.into_iter().flat_map(u16::to_le_bytes));
        assert_eq!(read_with(&wide, &InputOptions::default()), expected, "{text}");
    }
}

#[test]
fn a_log_that_is_damaged_or_ambiguous_is_refused_with_the_cause() {
    let with_notes = format!("request_id,key,note\n{}", rows("QUERY,KEY,fine\n"));
    for (text, cause) in [
        (with_notes.replacen("fine", "\"5 inch", 1), "line 2: a quote"),
        (with_notes.replacen("fine", "0,5", 1), "line 2: the row has 4 fields"),
        (with_notes.replacen("\n5,", "\n,", 1), "line 17: the query's id"),
        (with_notes.replacen("\n5,", "\n1.23457E+11,", 1), "rounded"),
        (format!("{with_notes}Total,36,\n"), "`Total`"),
        (format!("request_id,keys\n1,{}", queries(",", "\n2,")), "4 fields"),
        (rows("KEY,21-07-2026,QUERY\n"), "--columns"),
        ("1,a,b\n2,b\n3,a,c,d\n4,c\n".into(), "--columns"),
        ("request_id,key\n".into(), "no queries"),
        (rows("KEY,QUERY\n"), "--columns"),
        (rows("QUERY;KEY;0,5\n"), "--separator"),
        (rows("QUERY\tKEY\n"), "a table's row"),
        (rows("QUERY KEY\n"), "a table's row"),
        (rows("KEY,en other:QUERY\n"), "between spaces"),
        (format!("My queries\n{}", queries(" ", "\n")), "a title"),
        ("a b\nc #rust d\n".into(), "`#rust` may be a key"),
    ] {
        let error = read(&text).expect_err(&text);
        assert!(error.contains(cause), "{text}\n{error}");
    }
}

#[test]
fn the_user_settles_what_is_ambiguous() {
    let given = |separator, columns: &str| InputOptions {
        separator: Some(separator),
        columns: Some(columns.into()),
        ..Default::default()
    };
    let read = |text: &str, options| read_with(text.as_bytes(), &options).unwrap();
    assert_eq!(read(&rows("QUERY;KEY;0,5\n"), given(b';', "1,2")), queries(" ", " | "));
    assert_eq!(read(&rows("KEY\tQUERY\n"), given(b'\t', "2,1")), queries(" ", " | "));
    assert_eq!(
        read("whole milk,#tea\n#tea,jam\n", given(b',', "all")),
        "whole milk #tea | #tea jam"
    );
}

#[test]
fn an_endless_line_is_refused() {
    let endless = std::io::BufReader::new(std::io::repeat(b'a'));
    let error = Input::read(endless, &InputOptions::default()).unwrap_err();
    assert!(error.to_string().contains("256 MiB"), "{error}");
}
