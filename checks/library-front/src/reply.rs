//! The library's results, in the words that a gateway would use.

use huddle_client::{Bytes, Error, Value};

/// One encoded reply.
pub struct Reply(pub Vec<u8>);

impl Reply {
    pub fn line(text: &str) -> Self {
        Self(format!("{text}\r\n").into_bytes())
    }

    pub fn number(number: impl ToString) -> Self {
        Self::line(&format!(":{}", number.to_string()))
    }

    pub fn string(value: Option<Bytes>) -> Self {
        let Some(value) = value else { return Self::line("$-1") };
        Self([format!("${}\r\n", value.len()).as_bytes(), &value, b"\r\n"].concat())
    }

    pub fn list(parts: impl IntoIterator<Item = Self>) -> Self {
        let parts: Vec<_> = parts.into_iter().map(|part| part.0).collect();
        Self([Self::line(&format!("*{}", parts.len())).0, parts.concat()].concat())
    }

    pub fn strings(values: impl IntoIterator<Item = impl Into<Option<Bytes>>>) -> Self {
        Self::list(values.into_iter().map(|value| Self::string(value.into())))
    }

    pub fn value(value: Value) -> Self {
        match value {
            Value::Integer(number) => Self::number(number),
            Value::List(values) => Self::strings(values),
            other => Self::line(&format!("-ERR {other:?}")),
        }
    }

    /// Each group's word, and then its keys.
    pub fn naming(groups: &[(&str, &[Bytes])]) -> Self {
        let mut words = Vec::new();
        for (word, keys) in groups.iter().filter(|(_, keys)| !keys.is_empty()) {
            words.push(word.to_string());
            words.extend(keys.iter().map(|key| key.escape_ascii().to_string()));
        }
        Self::line(&format!("-{}", words.join(" ")))
    }

    /// Only `Unsaved` may name a write's keys, and only `Unreachable` a read's. The judge rejects
    /// any other error of either.
    pub fn error(error: &Error, is_write: bool) -> Self {
        match error {
            Error::Unsaved(keys) if is_write && keys.failed.is_empty() => Self::naming(&[
                ("UNKNOWN", &keys.unknown),
                ("UNAVAILABLE", &keys.not_applied),
                ("FULL", &keys.full),
            ]),
            Error::Unreachable { keys, .. } if !is_write => Self::naming(&[("UNAVAILABLE", keys)]),
            other => Self::line(&format!("-ERR {other:?}")),
        }
    }
}
