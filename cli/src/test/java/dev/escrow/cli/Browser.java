package dev.escrow.cli;

import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium. Where there is none, the test that wants one is skipped. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  Browser() {
    var options = new ChromeOptions().setBinary(onPath("chromium"));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-component-update",
        "--disable-background-networking",
        "--window-size=1440,1100");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // It does not start as root otherwise.
    }
    options.setCapability(ChromeOptions.LOGGING_PREFS, Map.of(LogType.BROWSER, "SEVERE"));
    var service = new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver"));
    driver = new ChromeDriver(service.build(), options);
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () -> Tools.missing("no " + program + " on PATH: apt install chromium chromium-driver"))
        .toFile();
  }

  void open(URI page) {
    driver.get(page.toString());
  }

  String address() {
    return String.valueOf(driver.getCurrentUrl());
  }

  /** Returns what the script returns, as text. A promise is awaited. */
  String run(String script) {
    return String.valueOf(driver.executeScript(script));
  }

  void reload() {
    driver.navigate().refresh();
  }

  void becomePhone() {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 740, "deviceScaleFactor", 1, "mobile", true));
  }

  void click(String selector) {
    driver.findElement(By.cssSelector(selector)).click();
  }

  /** Fills in a field, and submits its form. */
  void enter(String selector, String text) {
    var field = driver.findElement(By.cssSelector(selector));
    field.clear();
    field.sendKeys(text + "\n");
  }

  /** Of the first match, if it is visible. Found and read in one step, since the page redraws. */
  String text(String selector) {
    return String.valueOf(
        driver.executeScript(
            """
            const found = document.querySelector(arguments[0]);
            return found?.checkVisibility() ? found.textContent : "";
            """,
            selector));
  }

  void await(String selector, String regex) throws Exception {
    SharedDemo.await(selector + " shows " + regex, () -> text(selector).matches("(?s)" + regex));
  }

  /** Exceptions and breaches of the page's policy. Nodes that do not answer are to be expected. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
