//! A headless Chromium, driven through ChromeDriver by the WebDriver protocol.

use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use siding_fleet::{Port, wait_until};
use tempfile::TempDir;

use crate::http;
use crate::support::PATIENCE;

const FLAGS: [&str; 9] = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    // The page must need nothing but its node.
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];

pub struct Browser {
    driver: Child,
    port: Port,
    session: String,
    _profile: TempDir,
}

impl Browser {
    pub fn start() -> Self {
        let (port, profile) = (
            Port::claim().unwrap(),
            TempDir::with_prefix("siding-browser-").unwrap(),
        );
        let mut driver = Command::new("chromedriver");
        driver
            .arg(format!("--port={}", port.address().port()))
            .env("TMPDIR", profile.path());
        let driver = driver
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .expect("scripts/test installs chromedriver");
        wait_until("ChromeDriver answers", PATIENCE, || {
            Ok(!http::get(port.address(), "/status").is_empty())
        })
        .unwrap();

        let mut browser = Self {
            driver,
            port,
            session: String::new(),
            _profile: profile,
        };
        // Chromium will not start as root with its sandbox on.
        let sandbox = rustix::process::geteuid()
            .is_root()
            .then_some("--no-sandbox");
        let wanted = json!({
            "goog:chromeOptions": {"args": Vec::from_iter(FLAGS.into_iter().chain(sandbox))},
            "goog:loggingPrefs": {"browser": "SEVERE"},
            "acceptInsecureCerts": true,
        });
        let session = browser
            .post("", json!({"capabilities": {"alwaysMatch": wanted}}))
            .unwrap();
        browser.session = format!("/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    pub fn open(&self, url: &str) {
        self.post("/url", json!({"url": url})).unwrap();
    }

    /// The value of a JavaScript expression.
    pub fn evaluate(&self, expression: &str) -> Value {
        self.try_evaluate(expression).unwrap()
    }

    /// Waits until the text that the element shows has these words in it.
    #[track_caller]
    pub fn sees(&self, selector: &str, words: &str) {
        let shown = format!(
            "[document.querySelector({selector:?})].map(it => it?.checkVisibility() && it.innerText)[0]"
        );
        let outcome = patiently(|| {
            let text = self.try_evaluate(&shown)?;
            if text.as_str().is_some_and(|text| text.contains(words)) {
                Ok(text)
            } else {
                Err(text)
            }
        });
        assert!(
            outcome.is_ok(),
            "{selector} never showed \"{words}\": {outcome:?}"
        );
    }

    #[track_caller]
    pub fn click(&self, selector: &str) {
        self.act(selector, "click", &json!({}));
    }

    #[track_caller]
    pub fn types(&self, selector: &str, text: &str) {
        self.act(selector, "value", &json!({"text": text}));
    }

    /// What the page has failed to load or to run since the last call.
    pub fn errors(&self) -> Value {
        self.post("/se/log", json!({"type": "browser"})).unwrap()
    }

    /// The page may replace an element between our finding it and acting on it.
    #[track_caller]
    fn act(&self, selector: &str, action: &str, details: &Value) {
        let outcome = patiently(|| {
            let found = self.post(
                "/element",
                json!({"using": "css selector", "value": selector}),
            )?;
            let element = found
                .as_object()
                .and_then(|found| found.values().next()?.as_str())
                .unwrap();
            self.post(&format!("/element/{element}/{action}"), details.clone())
        });
        outcome.unwrap();
    }

    fn try_evaluate(&self, expression: &str) -> Result<Value, Value> {
        self.post(
            "/execute/sync",
            json!({"script": format!("return {expression}"), "args": []}),
        )
    }

    fn post(&self, path: &str, body: Value) -> Result<Value, Value> {
        let path = format!("/session{}{path}", self.session);
        let answer = http::request(self.port.address(), "POST", &path, "", &body.to_string());
        let value = serde_json::from_str::<Value>(http::body(&answer)).unwrap()["value"].take();
        if answer.starts_with("HTTP/1.1 200") {
            Ok(value)
        } else {
            Err(value)
        }
    }
}

fn patiently(attempt: impl Fn() -> Result<Value, Value>) -> Result<Value, Value> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < PATIENCE => std::thread::sleep(Duration::from_millis(50)),
            outcome => return outcome,
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        http::request(
            self.port.address(),
            "DELETE",
            &format!("/session{}", self.session),
            "",
            "",
        );
        _ = self.driver.kill();
        _ = self.driver.wait();
    }
}
