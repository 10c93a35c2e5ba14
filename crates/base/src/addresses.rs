//! Addresses as options give them.

/// Checks that `text` is a host and a port. The host isn't looked up, since it may not exist yet.
pub fn parse_address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':').map(|(host, port)| (host.len(), port.parse::<u16>())) {
        Some((1..=255, Ok(1..))) if !text.contains('/') => Ok(text.to_owned()),
        _ => Err("expected HOST:PORT"),
    }
}
