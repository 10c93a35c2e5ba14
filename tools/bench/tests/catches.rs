//! The benchmark must notice a store that cheats. These tests point it at one.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use huddle_bench::{Endpoint, Fleet, Pace, Part, Phase, Report, Script, Target};
use huddle_workload::Trace;

#[derive(Clone, Copy, PartialEq)]
enum Cheat {
    None,
    IgnoresOverwrites,
    SwapsValues,
    DropsAKey,
    RefusesReads,
    HangsUp,
}

type Values = Mutex<HashMap<Vec<u8>, Vec<u8>>>;

fn read_length(input: &mut impl BufRead) -> Option<usize> {
    let mut line = String::new();
    input.read_line(&mut line).ok()?;
    line.trim_end().get(1..)?.parse().ok()
}

fn read_command(input: &mut BufReader<&TcpStream>) -> Option<Vec<Vec<u8>>> {
    let count = read_length(input)?;
    let read_word = |_| {
        let mut word = vec![0; read_length(input)? + 2];
        input.read_exact(&mut word).ok()?;
        word.truncate(word.len() - 2);
        Some(word)
    };
    (0..count).map(read_word).collect()
}

fn answer(words: &[Vec<u8>], values: &Values, cheat: Cheat) -> Option<Vec<u8>> {
    let mut values = values.lock().unwrap();
    match (words[0].as_slice(), cheat) {
        (b"SET" | b"MSET", _) => {
            for pair in words[1..].chunks(2) {
                if cheat != Cheat::IgnoresOverwrites || !values.contains_key(&pair[0]) {
                    values.insert(pair[0].clone(), pair[1].clone());
                }
            }
            Some(b"+OK\r\n".to_vec())
        }
        (_, Cheat::HangsUp) => None,
        (b"HUDDLE.FETCH", _) if cheat != Cheat::RefusesReads => {
            let mut keys = words[1..].to_vec();
            match cheat {
                Cheat::SwapsValues => keys.reverse(),
                Cheat::DropsAKey => _ = keys.pop(),
                _ => {}
            }
            let mut reply = format!("*2\r\n:3\r\n*{}\r\n", keys.len()).into_bytes();
            for value in keys.iter().map(|key| &values[key]) {
                reply.extend([format!("${}\r\n", value.len()).as_bytes(), value, b"\r\n"].concat());
            }
            Some(reply)
        }
        _ => Some(b"-UNAVAILABLE\r\n".to_vec()),
    }
}

fn start_store(cheat: Cheat) -> Target {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let values = Arc::new(Values::default());
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let values = Arc::clone(&values);
            thread::spawn(move || -> Option<()> {
                let mut input = BufReader::new(&stream);
                loop {
                    (&stream)
                        .write_all(&answer(&read_command(&mut input)?, &values, cheat)?)
                        .ok()?;
                }
            });
        }
    });
    Target::Gateways(vec![Endpoint { address, password: None }])
}

/// Plays 100 queries and their writes twice, so that the second lot begins after the first's writes.
fn play(target: Target) -> Report {
    let trace = Trace::read("a b c\n!set a\nb a\n".as_bytes()).unwrap();
    let script = Arc::new(Script::new(trace, Part::WHOLE));
    // Values this big arrive in pieces.
    let mut fleet = Fleet::connect(Arc::clone(&script), target, 2, 100_001).unwrap();
    fleet.load(script.all_items()).unwrap();
    let phase = Phase::new(Pace::Open(400.0), Duration::from_millis(250));
    fleet.play(phase).unwrap();
    fleet.play(phase).unwrap()
}

#[test]
fn an_honest_store_passes() {
    let report = play(start_store(Cheat::None));
    assert_eq!((report.queries, report.writes, report.next_query), (100, 50, 200));
    assert_eq!((report.errors, report.wrong_answers, report.fanout), (0, 0, 3.0));
    assert_eq!((report.requests_per_query, report.servers_waited_for), (None, None));
}

#[test]
fn a_bare_socket_answers_everything() {
    let report = play(Target::BareSocket);
    assert_eq!((report.queries, report.errors, report.fanout), (100, 0, 1.0));
    assert_eq!((report.requests_per_query, report.servers_waited_for), (Some(1.0), Some(1.0)));
}

#[test]
fn wrong_answers_are_caught_and_earn_nothing() {
    for cheat in [Cheat::IgnoresOverwrites, Cheat::SwapsValues, Cheat::DropsAKey] {
        let report = play(start_store(cheat));
        assert!(report.wrong_answers > 0);
        assert_eq!((report.queries, report.read_errors), (0, 100));
    }
}

#[test]
fn quick_failures_count_as_slow() {
    for cheat in [Cheat::RefusesReads, Cheat::HangsUp] {
        let report = play(start_store(cheat));
        assert_eq!((report.read_errors, report.wrong_answers), (100, 0));
        assert!(report.p50_ms >= 5000.0);
    }
}
