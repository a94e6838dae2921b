// Lints the status page. .ci/run installs these packages and puts them on NODE_PATH.
const js = require("@eslint/js");
const globals = require("globals");

module.exports = [
  js.configs.recommended,
  {
    languageOptions: { sourceType: "module", globals: globals.browser },
    rules: {
      complexity: ["error", 12],
      curly: "error",
      eqeqeq: "error",
      "max-lines": ["error", 400],
      "no-var": "error",
      "prefer-const": "error",
      "no-restricted-syntax": [
        "error",
        {
          selector: "Identifier[name=/innerHTML|outerHTML|insertAdjacentHTML/i]",
          message: "Users' text must stay text: pass it as a child of h().",
        },
      ],
    },
  },
];
