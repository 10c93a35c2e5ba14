//! A script's first line, if that is like `#!lua flags=no-writes`.

use huddle_commands::Error;
use huddle_commands::words::echoed;

/// Those that Redis knows. Only the first means anything to Huddle.
const FLAGS: [&str; 5] =
    ["no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shebang {
    pub may_write: bool,
}

impl Shebang {
    /// Also returns the code, which keeps the line's end, so that its lines keep their numbers.
    pub fn split(text: &[u8]) -> Result<(Option<Self>, &[u8]), Error> {
        if !text.starts_with(b"#!") {
            return Ok((None, text));
        }
        let line_end =
            text.iter().position(|&byte| byte == b'\n').ok_or("ERR Invalid script shebang")?;
        let (line, code) = text.split_at(line_end);
        let refuse =
            |problem: &str, word: &[u8]| Err(format!("ERR {problem}: {}", echoed(word)).into());
        let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        if let Some(engine) = words.next().filter(|engine| engine != b"#!lua") {
            return refuse("Unexpected engine in script shebang", engine);
        }
        let mut may_write = true;
        for word in words {
            let Some(flags) = word.strip_prefix(b"flags=") else {
                return refuse("Unknown lua shebang option", word);
            };
            for flag in flags.split(|&byte| byte == b',').filter(|_| !flags.is_empty()) {
                if !FLAGS.iter().any(|known| known.as_bytes() == flag) {
                    return refuse("Unexpected flag in script shebang", flag);
                }
                may_write &= flag != FLAGS[0].as_bytes();
            }
        }
        Ok((Some(Self { may_write }), code))
    }
}
