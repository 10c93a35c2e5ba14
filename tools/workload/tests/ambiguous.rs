//! A log that can be read in two ways is refused, with the option that settles it.

use huddle_workload::{Format, Input, InputOptions};

const QUERIES: usize = 60;

/// The queries, as `a+b c`.
fn read_with(text: &str, options: &InputOptions) -> Result<String, String> {
    let trace = Input::read(text.as_bytes(), options).map_err(|error| error.to_string())?.trace;
    let key = |&item: &u32| String::from_utf8_lossy(trace.catalogue().key(item)).into_owned();
    let queries = trace.queries().map(|it| Vec::from_iter(it.iter().map(key)).join("+"));
    Ok(Vec::from_iter(queries).join(" "))
}

fn read(text: &str) -> Result<String, String> {
    read_with(text, &InputOptions::default())
}

fn columns(names: &str) -> InputOptions {
    InputOptions { columns: Some(names.into()), ..InputOptions::default() }
}

fn keys(query: usize) -> Vec<String> {
    (0..2 + query % 3).map(|place| format!("k{}", (5 * query + place) % 11)).collect()
}

fn expected() -> Result<String, String> {
    Ok(Vec::from_iter((0..QUERIES).map(|it| keys(it).join("+"))).join(" "))
}

fn fill(form: &str, query: usize) -> String {
    let filled = form.replace("QUERY", &(100 + 7 * query).to_string());
    filled.replace("HALF", &(query / 2).to_string()).replace("TURN", ["tea", "jam"][query % 2])
}

/// A row for each key.
fn pairs(header: &str, form: &str) -> String {
    let rows = (0..QUERIES).flat_map(|query| (1..).zip(keys(query)).map(move |it| (query, it)));
    let row = |(row, (query, (place, key))): (usize, (usize, (usize, String)))| {
        let numbered = form.replace("ROW", &row.to_string()).replace("PLACE", &place.to_string());
        fill(&numbered, query).replace("KEY", &key) + "\n"
    };
    format!("{header}\n{}", String::from_iter(rows.enumerate().map(row)))
}

/// A row for each query.
fn lists(header: &str, form: &str, between: &str) -> String {
    let row = |query| {
        let counted = fill(form, query).replace("COUNT", &keys(query).len().to_string());
        counted.replace("ROW", &query.to_string()).replace("KEYS", &keys(query).join(between))
            + "\n"
    };
    format!("{header}\n{}", String::from_iter((0..QUERIES).map(row)))
}

#[test]
fn columns_that_compete_must_be_named() {
    let by_order = "order_id,product_id";
    for (text, names) in [
        (pairs("item_id,order_id,product_id", "ROW,QUERY,KEY"), by_order),
        (pairs("order_id,item_id,product_id", "QUERY,PLACE,KEY"), by_order),
        (pairs("order_id,item_id,isbn", "QUERY,PLACE,KEY"), "order_id,isbn"),
        (pairs("item_id,order_id,isbn", "ROW,QUERY,KEY"), "order_id,isbn"),
        (pairs("order_id,item_id,variant_id", "QUERY,ROWPLACE,KEY"), "1,3"),
        (pairs("item_id,order_id,product_name", "xROW,QUERY,KEY"), "2,3"),
        (pairs("order_id,item,item2", "QUERY,TURN,KEY"), "1,3"),
        (pairs("request_id,query,sku", "QUERY,TURN,KEY"), "request_id,sku"),
        (pairs("search_id,query,sku", "QUERY,TURN,KEY"), "search_id,sku"),
        (pairs("search,query,sku", "QUERY,TURN,KEY"), "search,sku"),
        (pairs("receipt,order,sku", "QUERY,PLACE,KEY"), "receipt,sku"),
        (pairs("item_id,order_id,isbn", "xROW,QUERY,KEY"), "2,3"),
        (pairs("order,item,material", "QUERY,PLACE0,KEY"), "1,3"),
        (pairs("request_id,entity,id", "QUERY,TURN,KEY"), "1,3"),
        (pairs("order_id,ean,stock", "QUERY,KEY,ROW"), "1,2"),
        (pairs("playlist_id,order,track_id", "QUERY,PLACE,KEY"), "1,3"),
        (pairs("batch_id,order_id,product_id", "HALF,QUERY,KEY"), by_order),
        (pairs("customer_id,visit_id,product_id", "HALF,QUERY,KEY"), "2,3"),
        (pairs("transaction_id,customer_id,product_id", "ROW,QUERY,KEY"), "2,3"),
        (pairs("order_id,products", "QUERY,KEY"), "1,2"),
        (pairs("user_id,products", "QUERY,KEY"), "1,2"),
        (lists("order_id,items,product_ids", "QUERY,COUNT,KEYS", " "), "product_ids"),
        (lists("order_id,items,contents", "QUERY,COUNT,KEYS", " "), "contents"),
        (lists("request_id,cache_key,keys", "QUERY,TURN,KEYS", " "), "keys"),
        (lists("order_id,product", "QUERY,KEYS", " "), "product"),
        (lists("user_id,product", "HALF,KEYS", "|"), "product"),
        (lists("", "\"KEYS\"", ","), "1"),
    ] {
        let error = read(&text).expect_err(&text);
        assert!(error.contains("--columns"), "{text}\n{error}");
        assert_eq!(read_with(&text, &columns(names)), expected(), "{text}");
    }
    assert!(read(&lists("", "order-QUERY,KEYS", ",")).unwrap_err().contains("--columns"));
    assert!(read(&lists("", "COUNT,KEYS", ",")).unwrap_err().contains("--columns"));
    assert!(read(&lists("", "{KEYS}", ",")).unwrap_err().contains("--columns 1"));
    assert!(read(&pairs("sku,basket_of", "QUERY,KEY")).unwrap_err().contains("--columns"));
    assert!(read_with(&pairs("id,id,key", "ROW,QUERY,KEY"), &columns("id,key")).is_err());
}

#[test]
fn ids_that_rise_with_gaps_may_only_number_the_rows() {
    let error = read(&pairs("order_id,item_id,variant_id", "QUERY,ROWPLACE,vHALF")).unwrap_err();
    assert!(error.contains("only number the rows"), "{error}");
}

// Expected to fail: bug 598.
#[test]
#[should_panic(expected = "an amount is taken for a part of its key")]
fn an_amount_that_is_joined_to_a_key_is_no_part_of_it() {
    let read = read("order_id,items\n1,tea:2 jam:1\n2,tea:1 jam:3\n");
    let is_right = read.map_or(true, |it| it == "tea+jam tea+jam");
    assert!(is_right, "an amount is taken for a part of its key");
}

// Expected to fail: bug 598.
#[test]
#[should_panic(expected = "it guesses which column has the queries")]
fn two_sorted_columns_with_unknown_names_must_be_named() {
    let rows =
        String::from_iter((0..200).map(|it| format!("{},{}\n", 100 + it / 4, 500 + it * 7 % 31)));
    assert!(
        read(&format!("isbn,receipt\n{rows}")).is_err(),
        "it guesses which column has the queries"
    );
}

#[test]
fn columns_may_part_at_any_row() {
    let alike = String::from_iter((0..50_000).map(|it| format!("{0},{0},k{1}\n", it / 2, it % 7)));
    let text = format!("order_id,invoice_no,sku\n{alike}");
    assert!(read(&text).is_ok());
    assert!(read(&format!("{text}50000,1,k1\n")).unwrap_err().contains("different queries"));
}

#[test]
fn columns_that_agree_or_are_only_coarser_need_no_option() {
    for text in [
        pairs("customer_id,order_id,product_id", "HALF,QUERY,KEY"),
        pairs("order_id,invoice_no,sku,product_id", "QUERY,iQUERY,KEY,pKEY"),
        pairs("order_id,product_name,product_id", "QUERY,the KEY,KEY"),
        pairs("order_id,line_no,store_id,product_id,amount", "QUERY,PLACE,HALF,KEY,ROW"),
        lists("user_id,items", "HALF,KEYS", " "),
    ] {
        assert_eq!(read(&text), expected(), "{text}");
    }
}

#[test]
fn quotes_keep_a_key_of_a_list_together() {
    for list in [
        r#""['whole milk', ""tea, green""]""#,
        r#""('whole milk','tea, green')""#,
        r#""{'whole milk', 'tea, green'}""#,
        r#""[""whole milk"", null, ""tea, green""]""#,
        r#""'whole milk' 'tea, green'""#,
        r#""""whole milk"" ""tea, green""""#,
    ] {
        assert_eq!(read(&format!("id,items\n1,{list}\n")).unwrap(), "whole milk+tea, green");
    }
    let kept = read("id,items\n1,men's|row[0]\n2,\"[\"\"a\\\"\"b\"\",\"\"c\"\"]\"\n");
    assert_eq!(kept.unwrap(), "men's+row[0] a\\\"b+c");
    assert_eq!(read("\"a\", \"b\", NULL\n\"b\", \"a\"\n").unwrap(), "a+b b+a");
}

#[test]
fn a_list_with_two_kinds_of_mark_needs_its_separator() {
    for (rows, separator, expected) in [
        ("1,whole milk|tea\n", b'|', "whole milk+tea"),
        ("1,whole milk\n2,jam; tea\n", b';', "whole milk jam+tea"),
        ("1,\"[whole milk, tea]\"\n", b',', "whole milk+tea"),
        ("1,\"tile:1,2 tile:1,3\"\n", b' ', "tile:1,2+tile:1,3"),
        ("1,a\u{a0}b c\n", b' ', "a\u{a0}b+c"),
        ("1,a/b\n2,b/c\n", b'/', "a+b b+c"),
    ] {
        let text = format!("id,items\n{rows}");
        assert!(read(&text).unwrap_err().contains("--list-separator"), "{text}");
        let options = InputOptions { list_separator: Some(separator), ..InputOptions::default() };
        assert_eq!(read_with(&text, &options).unwrap(), expected);
    }
    for list in [r#""[{""sku"": ""a""}]""#, r#""[[1, 2], [3]]""#, r#""{""a"": 2}""#, "'a b"] {
        assert!(read(&format!("id,items\n1,{list}\n")).unwrap_err().contains("no plain list"));
    }
}

#[test]
fn words_that_may_not_be_keys_are_no_trace() {
    let quoted = "\"'whole milk' 'tea'\"\n\"'tea' 'rye bread'\"\n";
    assert_eq!(read_with(quoted, &columns("1")).unwrap(), "whole milk+tea tea+rye bread");
    let as_trace = InputOptions { format: Some(Format::Trace), ..InputOptions::default() };
    for text in [
        quoted,
        "a b\n\"whole milk\" tea\n",
        "a b\nb\u{a0}c\n",
        "[1 2 3]\n[2 3]\n",
        "whole milk\ttea\ntea\tjam\trye bread\n",
        &lists("", "ROW KEYS", " "),
        &lists("", "rQUERY: KEYS", " "),
        &lists("", "rQUERY\tKEYS", "\t"),
        "whole\\ milk tea\n",
    ] {
        assert!(read(text).expect_err(text).contains("--format trace"), "{text}");
        assert!(read_with(text, &as_trace).is_ok());
    }
    assert!(read("a,'b,c'\nb,a\n").unwrap_err().contains("quoted field"));
}
