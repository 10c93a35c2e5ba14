//! Options under comparison, read from the environment. For the journal's experiments only.

macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| {
            std::env::var($name).ok().and_then(|text| text.parse().ok()).unwrap_or($default)
        });
        *VALUE
    }};
}
