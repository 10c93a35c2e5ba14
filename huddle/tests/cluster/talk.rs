//! A conversation with a gateway in raw bytes, for tests that care about the exact reply.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use crate::support::PATIENCE;

pub struct Talk(pub BufReader<TcpStream>);

impl Talk {
    pub fn open(address: &str) -> Self {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Self(BufReader::new(socket))
    }

    pub fn send(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.get_mut().write_all(bytes.as_ref()).unwrap();
    }

    /// The next reply, with a space for each line ending inside it. Empty if the gateway has closed.
    pub fn reply(&mut self) -> String {
        let mut line = String::new();
        self.0.read_line(&mut line).unwrap();
        let mut reply = line.trim_end().to_owned();
        let count = reply.get(1..).and_then(|count| count.parse::<usize>().ok());
        match (line.chars().next(), count) {
            (Some('$'), Some(length)) => {
                let mut value = vec![0; length + 2];
                self.0.read_exact(&mut value).unwrap();
                reply += &format!(" {}", String::from_utf8_lossy(&value[..length]));
            }
            (Some(marker @ ('*' | '%')), Some(count)) => {
                for _ in 0..if marker == '%' { count * 2 } else { count } {
                    reply += &format!(" {}", self.reply());
                }
            }
            _ => {}
        }
        reply
    }

    pub fn ask(&mut self, command: &str) -> String {
        self.send(format!("{command}\r\n"));
        self.reply()
    }

    /// Sends every `command -> reply` line's command in one pipeline, and checks the replies.
    /// A reply that ends in `...` need only start as given.
    #[track_caller]
    pub fn script(&mut self, script: &str) {
        let lines: Vec<_> = script.lines().filter_map(|line| line.split_once("->")).collect();
        self.send(lines.iter().map(|(command, _)| format!("{command}\r\n")).collect::<String>());
        for (command, expected) in lines {
            let (reply, expected) = (self.reply(), expected.trim());
            let starts_well = expected.strip_suffix("...").is_some_and(|it| reply.starts_with(it));
            assert!(starts_well || reply == expected, "{command}: {reply:?}, not {expected:?}");
        }
    }
}
