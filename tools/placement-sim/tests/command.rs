//! `huddle simulate` from its command line.

use clap::Parser;

#[derive(Parser)]
struct Simulate {
    #[command(flatten)]
    args: huddle_placement_sim::Args,
}

fn simulate(words: &[&str]) -> Result<(), String> {
    let args = Simulate::parse_from(["simulate"].iter().chain(words)).args;
    huddle_placement_sim::run(args).map_err(|error| format!("{error:#}"))
}

#[test]
fn the_report_is_one_page_with_three_plots() {
    let folder = tempfile::tempdir().unwrap();
    let paths = ["<b>.trace", "report.html"].map(|name| folder.path().join(name));
    std::fs::write(&paths[0], "tea milk\nmilk bread\n").unwrap();
    let [trace, report] = paths.each_ref().map(|path| path.to_str().unwrap());
    simulate(&[trace, "--servers", "9", "--passes", "500", "--html", report]).unwrap();
    let page = std::fs::read_to_string(report).unwrap();
    assert_eq!(page.matches("<svg").count(), 3);
    assert!(page.find("Verdict: ").unwrap() < page.find("Read as a trace").unwrap());
    assert!(page.contains("&lt;b>.trace") && !page.contains("NaN") && !page.contains("<script"));
}

#[test]
fn errors_say_what_is_wrong() {
    let tiny = "builtin:tiny,scale=0.001";
    for (words, start) in [
        (&[tiny, "--servers", "2"][..], "--servers must be"),
        (&[tiny, "--servers", "9", "--rate", "0"], "--rate must be"),
        (&[tiny, "--servers", "9", "--html", "no/such/folder/report.html"], "cannot write"),
        (&[tiny, "--servers", "9", "--stands-for-items", "5"], "--stands-for-items must be"),
        (&["no/such.trace", "--servers", "9"], "cannot read the trace: no/such.trace"),
        (&["builtin:calm", "--servers", "9"], "no workload `calm`; there are steady,"),
    ] {
        let error = simulate(words).unwrap_err();
        assert!(error.starts_with(start), "{error}");
    }
}
